"""Records clients of a cluster on other machines, whose faults are injected from outside, and checks the record."""
