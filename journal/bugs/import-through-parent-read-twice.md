# A file imported through its parent directory was read twice

Found by an independent test of the clients and connectors. With both `a.mr` and `../policies/a.mr`, each definition was a
duplicate.

**Cause.** The two paths give two keys, and a stored policy does not know the name of its directory.

**Fix.** The compiler omits the declarations of a file whose text and lists equal those of an earlier one. It still follows
the imports. A stored policy with two such files has no definition in them, so it means the same. Storing one key would
have needed the directory's name in the stored form.

**Cost.** Both keys are stored, and `pull` into a new directory writes two copies. Editing only one gives the old error.

**Test.** `file_imported_through_the_parent_directory_is_read_once` and
`equal_files_that_read_different_lists_are_duplicates`.
