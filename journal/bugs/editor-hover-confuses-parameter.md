# A parameter showed the properties of an unrelated `let`

Found by an independent test of 0.5.0. The hover said that strict monotonicity holds for an argument that lacks it.

**Cause.** The algebra was found by the text of the name.

**Fix.** A parameter shows no properties, because they depend on the call.

**Cost.** None.

**Test.** `a_parameter_does_not_show_the_properties_of_a_definition_of_its_name` in `crates/metaroute/tests/editor.rs`.
