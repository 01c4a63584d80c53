# Rows staged from a lost revival replaced commits

Fixed. A model-run tester found it on real processes. `RevivedStagingScenarioTest` has it.

New nodes stopped while they copied from a revival, and its only owner was erased. The original majority returned and committed. The new nodes then joined it,
and their staged rows won each merge, because a revival's versions start from a high floor.

The stored source of a copy was discarded only if the route cache took it for a fork, and routes of different generations are never forks of each other.
A staging request now also sets aside the rows that came from a later generation.

That first fix missed a fenced survivor that starts together with the original owners, whose resumption merges its rows with no staging request.
Such a role now reports its rows as lost to an earlier generation. The source stays stored until the rows are gone; removing it at the first request still failed the test.
Neither step is in a model.

The other option was to spread the stored route. That stops a healthy majority in favour of a chain with no owner.
