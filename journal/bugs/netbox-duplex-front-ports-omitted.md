# A duplex cable to the front ports 1A and 1B lost its link

Found by an independent test of the fixes after 0.5.0. `import` omitted the chain as ambiguous. 0.5.0 imported it.

**Cause.** `trace_chain` required all front ports of one number to have one name.

**Fix.** Front ports that are cabled to the same port count as one.

**Test.** `netbox_strands_of_one_interface_share_a_rear_port`.
