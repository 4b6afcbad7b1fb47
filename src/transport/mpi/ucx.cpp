#include "transport/mpi/ucx.hpp"

#include <dlfcn.h>
#include <link.h>

#include <cstdint>
#include <filesystem>
#include <memory>

namespace spikemux {
namespace {

using Library = std::unique_ptr<void, int (*)(void*)>;

Library open_library(const char* name, int flags) { return {dlopen(name, RTLD_LAZY | flags), dlclose}; }

/// ucp_init loads modules that are never unloaded, and they keep libucs. So libucs shows that UCX was tried,
/// and in which folder.
Library open_libucp_beside_libucs() {
  Library libucs = open_library("libucs.so.0", RTLD_NOLOAD);
  const link_map* loaded = nullptr;
  if (!libucs || dlinfo(libucs.get(), RTLD_DI_LINKMAP, &loaded) != 0) return {nullptr, dlclose};
  return open_library(std::filesystem::path(loaded->l_name).replace_filename("libucp.so.0").c_str(), 0);
}

/// The arguments of ucp_lib_query, which UCX has had since 1.10.
struct LibraryAttributes {
  enum FieldMask : std::uint64_t { max_thread_level_field = 1 };
  enum ThreadLevel : int { single, serialized, multiple };

  FieldMask wanted = max_thread_level_field;
  ThreadLevel max_thread_level = single;
};

}  // namespace

bool is_ucx_loaded() {
  return open_library("libucp.so.0", RTLD_NOLOAD) || dlsym(RTLD_DEFAULT, "ucp_worker_create") != nullptr;
}

UcxBuild tried_ucx_build() {
  const Library libucp = open_libucp_beside_libucs();
  if (!libucp) return UcxBuild::not_tried;
  auto* query = reinterpret_cast<std::int8_t (*)(LibraryAttributes*)>(dlsym(libucp.get(), "ucp_lib_query"));
  LibraryAttributes attributes;
  if (query == nullptr || query(&attributes) != 0) return UcxBuild::too_old_to_tell;
  return attributes.max_thread_level == LibraryAttributes::multiple ? UcxBuild::with_threads
                                                                    : UcxBuild::without_threads;
}

}  // namespace spikemux
