# A move did not report what a thief had taken

- **Finder.** Two models, one reading 0.4.0 and one testing its web wallet.
- **Symptom.** The web wallet dropped the total of a thief's move, and no front end showed a thief's ordinary payment just before the move.
- **Cause.** Each front end assembled its own report, and the core counted only settled payments of moves.
- **Fix.** The core serializes one `MoveReport`. It lists the live payments of other copies: their moves, and whatever the directory did not
  know at the start of its own.
- **Test.** `report_lists_what_a_thief_takes_before_and_after_the_move`.
- **Cost.** A column and a table in the wallet.
