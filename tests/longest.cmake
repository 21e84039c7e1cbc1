# Read by ctest once it has found the tests. This one takes far longer than any other, so it starts first.
set_tests_properties(stories.Overload.IsShedAndAllAreLetInSoonAfterItEnds PROPERTIES COST 1000)
