# Read by ctest once it has found the tests. This one is the longest under the sanitizers, so it starts first.
set_tests_properties(stories.Overload.IsShedAndAllAreLetInSoonAfterItEnds PROPERTIES COST 1000)
