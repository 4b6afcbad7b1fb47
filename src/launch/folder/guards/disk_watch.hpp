// Tells one thread for how long another has been waiting for a call to the disk.
#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <string>

#include "spikemux/disk.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

class DiskWatch {
  struct Call {
    const char* verb;
    const Path& path;
    TimePoint began;
  };

 public:
  struct Wait {
    Duration lasted{};  ///< 0 if no call is under way.
    std::string what;   ///< Such as "sync run/record".
  };

  /// `disk`, with all its calls and those of its files made through during(). It must not outlive this.
  std::unique_ptr<Disk> watch(std::unique_ptr<Disk> disk);

  std::unique_ptr<File> watch(const Path& path, std::unique_ptr<File> file);

  /// Returns what `call` does.
  template <class Function>
  auto during(const char* verb, const Path& path, const Function& call) {
    const Entry entry(*this, verb, path);
    return call();
  }

  Wait longest_wait() const;

  /// What the watched disks were asked for, in all.
  std::atomic<std::uint64_t> written_bytes = 0;
  std::atomic<std::uint64_t> metadata_calls = 0;

 private:
  class Entry {
   public:
    Entry(DiskWatch& watch, const char* verb, const Path& path) : watch_(watch) {
      const std::lock_guard lock(watch.mutex_);
      call_ = watch.calls_.insert(watch.calls_.end(), {verb, path, std::chrono::steady_clock::now()});
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      const std::lock_guard lock(watch_.mutex_);
      watch_.calls_.erase(call_);
    }

   private:
    DiskWatch& watch_;
    std::list<Call>::iterator call_;
  };

  mutable std::mutex mutex_;
  std::list<Call> calls_;  // oldest first
};

}  // namespace spikemux::launch
