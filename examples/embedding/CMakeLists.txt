cmake_minimum_required(VERSION 3.22)
project(applications LANGUAGES CXX)

find_package(spikemux 0.1 REQUIRED COMPONENTS mpi)
find_package(OpenMP REQUIRED)

# A fused multiply-add rounds differently, so the records would depend on the processor.
add_compile_options(-ffp-contract=off)

add_executable(izhikevich izhikevich.cpp)
target_link_libraries(izhikevich PRIVATE spikemux::checkpoint spikemux::mpi OpenMP::OpenMP_CXX)
add_executable(one_region one_region.cpp)
target_link_libraries(one_region PRIVATE spikemux::checkpoint spikemux::mpi OpenMP::OpenMP_CXX)
