"""A black-box check that uses only the commands of the executables."""
