# How every library, test and benchmark of the project is declared.

function(spikemux_set_flags target)
  target_compile_features(${target} PUBLIC cxx_std_20)
  set_target_properties(${target} PROPERTIES CXX_EXTENSIONS OFF POSITION_INDEPENDENT_CODE ON)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  # A fused multiply-add rounds once, so results would depend on the processor.
  target_compile_options(${target} PRIVATE -ffp-contract=off -fno-math-errno -fno-semantic-interposition -Wall -Wextra
                                           $<$<BOOL:${SPIKEMUX_WERROR}>:-Werror>)
  if(SPIKEMUX_SANITIZE)
    target_compile_options(${target} PRIVATE -fsanitize=${SPIKEMUX_SANITIZE} -fno-sanitize-recover=all -g1)
    target_link_options(${target} PUBLIC -fsanitize=${SPIKEMUX_SANITIZE})
  endif()
endfunction()

# spikemux::NAME, from the .cpp files in and below this folder, less those that match EXCLUDE.
function(spikemux_add_library name)
  cmake_parse_arguments(arg "" "EXCLUDE" "PUBLIC;PRIVATE" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(arg_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${arg_EXCLUDE})
  endif()
  add_library(spikemux_${name} STATIC ${sources})
  add_library(spikemux::${name} ALIAS spikemux_${name})
  set_target_properties(spikemux_${name} PROPERTIES EXPORT_NAME ${name})
  spikemux_set_flags(spikemux_${name})
  target_include_directories(spikemux_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                     $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  target_link_libraries(spikemux_${name} PUBLIC ${arg_PUBLIC} PRIVATE ${arg_PRIVATE} fmt::fmt)
endfunction()

# ctest gets one slot for each core. A test that mostly waits takes one, and one that computes takes more.
# Those with the highest COST start first, and one that needs several slots starves unless it is among them.
function(spikemux_schedule test folder kind)
  set(slots_waiting 1)
  set(slots_computing 3)
  set_tests_properties(${test} PROPERTIES LABELS "${folder};${kind}" PROCESSORS ${slots_${kind}} ${ARGN})
endfunction()

# test_NAME, from the .cpp files in this folder, linked to the libraries that follow.
function(spikemux_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(test_${name} ${sources})
  spikemux_set_flags(test_${name})
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(test_${name} PRIVATE SPIKEMUX_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(test_${name} PRIVATE ${ARGN} fmt::fmt GTest::gmock GTest::gtest_main rapidcheck)
  set(slots 1)
  if(name MATCHES "^(base|checkpoint|launch|protocol|transport)$")  # which have real timeouts
    set(slots 2)
  endif()
  # These take minutes under a sanitizer, and would end long after all others unless they start early.
  set(long "Conductances.OfAnySize*:Replaying.TakesThousands*:RandomModels.*:*SlicesUnderAQuota.*")
  set(common DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name} PROCESSORS ${slots} TIMEOUT 600)
  gtest_discover_tests(test_${name} TEST_FILTER "-${long}" ${common})
  gtest_discover_tests(test_${name} TEST_FILTER "${long}" ${common} COST 200)
endfunction()

function(spikemux_add_folders parent)
  foreach(folder ${ARGN})
    if(EXISTS ${PROJECT_SOURCE_DIR}/${parent}/${folder}/CMakeLists.txt)
      add_subdirectory(${parent}/${folder})
    endif()
  endforeach()
endfunction()

function(spikemux_add_every_folder parent)
  file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/${parent} ${parent}/*)
  spikemux_add_folders(${parent} ${folders})
endfunction()
