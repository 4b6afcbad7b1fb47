spikemux_add_library(nestml PUBLIC spikemux::equations spikemux::neurons)

# The program holds these texts, so that it finds them wherever it is installed.
file(GLOB library_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/models/nestml/*.nestml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${library_files})
set(library_models "")
foreach(file IN LISTS library_files)
  cmake_path(GET file STEM name)
  file(READ ${file} text)
  string(APPEND library_models "{\"${name}\", R\"nestml(${text})nestml\"},\n")
endforeach()
file(CONFIGURE OUTPUT library_models.inc CONTENT "@library_models@" @ONLY)
target_include_directories(spikemux_nestml PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
