#include "transport/shared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace spikemux {

Descriptor create_shared_memory(std::size_t size) {
  Descriptor memory(memfd_create("spikemux", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory || ftruncate(memory.get(), static_cast<off_t>(size)) < 0) return {};
  return fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) < 0 ? Descriptor() : std::move(memory);
}

Mapping::Mapping(const Descriptor& memory) {
  struct stat status {};
  if (fstat(memory.get(), &status) < 0) return;
  const auto size = static_cast<std::size_t>(status.st_size);
  // Populated now, so that no page fault lands in an exchange.
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory.get(), 0);
  if (start != MAP_FAILED) start_ = {static_cast<std::byte*>(start), Unmap{size}};
}

void Mapping::Unmap::operator()(std::byte* start) const { munmap(start, size); }

}  // namespace spikemux
