#include "launch/status/background_writer.hpp"

#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>

namespace spikemux::launch {

struct BackgroundWriter::Shared {
  Descriptor file;
  std::mutex mutex;
  std::condition_variable on_idle;
  std::optional<Bytes> next;
  std::uint64_t offset = 0;  // of `next`
  std::uint64_t appended = 0;
  bool is_writing = false;
  TimePoint flushed;
};

void overwrite(const Descriptor& file, ByteView bytes, std::uint64_t offset) {
  std::ignore = pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
}

BackgroundWriter::BackgroundWriter(Descriptor file) : shared_(std::make_shared<Shared>()) {
  shared_->file = std::move(file);
}

BackgroundWriter::~BackgroundWriter() {
  wait({});
  let_go();
}

void BackgroundWriter::let_go() {
  if (thread_.joinable()) thread_.detach();
}

void BackgroundWriter::post(Bytes bytes) {
  if (!shared_) return;
  const std::lock_guard lock(shared_->mutex);
  shared_->next = std::move(bytes);
  wake();
}

void BackgroundWriter::append(ByteView bytes) {
  if (!shared_) return;
  const std::lock_guard lock(shared_->mutex);
  if (!shared_->next) {
    shared_->next.emplace();
    shared_->offset = shared_->appended;
  }
  ByteWriter(*shared_->next).raw(bytes);
  shared_->appended += bytes.size();
  wake();
}

void BackgroundWriter::wake() try {
  if (shared_->is_writing) return;
  if (thread_.joinable()) thread_.join();
  thread_ = std::thread(write_all, shared_);
  shared_->is_writing = true;
} catch (const std::system_error&) {  // The next call tries again to get a thread.
}

void BackgroundWriter::wait(Duration limit) {
  if (!shared_) return;
  std::unique_lock lock(shared_->mutex);
  if (shared_->on_idle.wait_for(lock, limit, [&] { return !shared_->is_writing; }) && thread_.joinable())
    thread_.join();
}

void BackgroundWriter::close() { shared_.reset(); }

void BackgroundWriter::write_all(const std::shared_ptr<Shared>& shared) {
  std::unique_lock lock(shared->mutex);
  while (const std::optional<Bytes> bytes = std::exchange(shared->next, {})) {
    const std::uint64_t offset = shared->offset;
    lock.unlock();
    overwrite(shared->file, *bytes, offset);
    if (const TimePoint now = std::chrono::steady_clock::now();
        now - shared->flushed > std::chrono::milliseconds(500)) {
      shared->flushed = now;
      const Descriptor closed_at_once(
          dup(shared->file.get()));  // a network file system then sends its writes
    }
    lock.lock();
  }
  shared->is_writing = false;
  shared->on_idle.notify_all();
}

}  // namespace spikemux::launch
