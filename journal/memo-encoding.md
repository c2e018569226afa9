# A guessed encoding garbled memos

Found by a model that tested payroll files. A small GBK file was taken for Thai, and its memo `工资` was sent as `นคืส`, which no
repetition could correct.

**Cause.** A few bytes are valid text in many legacy encodings, and the guess was trusted.

**Fix.** A memo beyond ASCII is sent only from UTF-8, a file with a byte order mark, a named encoding, or a guess that a known header
confirms. Otherwise the file is refused, and the error shows the memo. Files without such memos are read as before.

**Test.** `refuses_a_memo_that_depends_on_a_guessed_encoding`.

**Cost.** Such a file needs `--encoding`.
