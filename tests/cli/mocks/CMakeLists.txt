# Libraries that tests preload into the program, in place of what only a cluster has.
function(add_mock name source)
  add_library(mock_${name} SHARED ${source})
  spikemux_set_flags(mock_${name})
  set_target_properties(mock_${name} PROPERTIES OUTPUT_NAME ${name} SOVERSION 0)
  target_link_libraries(mock_${name} PRIVATE ${CMAKE_DL_LIBS})
endfunction()

add_mock(clock clock.cpp)
add_mock(gates gates.cpp)
add_mock(mpi_end mpi_end.cpp)
add_mock(nfs nfs.cpp)
add_mock(ucs ucx.cpp)
add_mock(ucp ucx.cpp)
