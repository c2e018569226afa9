# Tail tables
