# `committee propose` accepted a past view and replaced any file

Found by a model that tested the operator's tools. Without access to the nodes it accepted any first view, and 4 such changes made the
history unverifiable. It also replaced an approved proposal, a node key or the network file.

**Cause.** An unknown current view counted as 0, and the output path was not checked.

**Fix.** An unknown view requires `--current-view`. Only a proposal without approvals, or an applied one, is replaced.

**Test.** `a_proposal_needs_the_current_view_and_replaces_no_other_file`.

**Cost.** A machine that reaches no node needs `--current-view`.
