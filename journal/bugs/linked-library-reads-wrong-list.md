# A linked library read another prefix list

Found by an independent test of the clients and connectors. `../lists/blocked.txt` in a library behind a symbolic link
read the list beside the link, so a blocked prefix was routed.

**Cause.** Keys of files resolve `..` as text, because a stored policy has no file system.

**Fix.** Loading compares the real path of the key with that of the path as written, and refuses a difference. The
language server and `pull` load the same way. Storing the real file under the textual key would make `pull` overwrite the
other file with it.

**First attempt.** It inferred `..` from the key and compared directories. That missed `library/../list.txt`, and refused
a path between two linked directories.

**Cost.** A policy file that contains `../` is scanned once more. Not measured.

**Test.** `parent_of_a_linked_directory_is_not_taken_for_another`, `path_between_two_linked_directories_is_read`,
`path_through_a_linked_directory_reads_no_other_file` and `pull_refuses_a_path_that_a_symbolic_link_redirects`.
