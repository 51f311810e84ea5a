# A linked library read another prefix list

Found by an independent test of the clients and connectors. `../lists/blocked.txt` in a library behind a symbolic link
read the list beside the link, so a blocked prefix was routed.

**Cause.** Keys of files resolve `..` as text, because a stored policy has no file system.

**Fix.** Loading refuses a path whose `..` leads to another directory on disk. Storing the real file under the textual
key would make `pull` overwrite the other file with it.

**Test.** `parent_of_a_linked_directory_is_not_taken_for_another`.
