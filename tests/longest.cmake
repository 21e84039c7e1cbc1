# Read by ctest once it has found the tests. This one is the longest under the sanitizers, so it starts first.
set_tests_properties(stories.Overload.IsShedAndAllAreLetInSoonAfterItEnds PROPERTIES COST 1000)

# These time real processes, so they are given more than the one core that a test has by default.
set_tests_properties(lab.ProcessMode.ASmallMeshKeepsEveryPromiseThroughFaults PROPERTIES PROCESSORS 16)
foreach(test IN LISTS system_tests_TESTS)
  if(test MATCHES "SharedUplink")
    set_tests_properties("${test}" PROPERTIES PROCESSORS 8)
  endif()
endforeach()
