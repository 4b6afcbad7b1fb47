cmake_minimum_required(VERSION 3.22)
project(izhikevich LANGUAGES CXX)

find_package(spikemux 0.1 REQUIRED COMPONENTS mpi)
find_package(OpenMP REQUIRED)

add_executable(izhikevich izhikevich.cpp)
target_link_libraries(izhikevich PRIVATE spikemux::checkpoint spikemux::mpi OpenMP::OpenMP_CXX)
# A fused multiply-add rounds differently, so the record would depend on the processor.
target_compile_options(izhikevich PRIVATE -ffp-contract=off)
