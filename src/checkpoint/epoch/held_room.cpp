#include "checkpoint/epoch/held_room.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace spikemux::checkpoint {

HeldRoom::HeldRoom(const Context& context, Rank nth)
    : context_(context),
      path_(context.folder_of(context.id_at(1), StateKind::base) /
            fmt::format("room{}", nth * context.communicator.size() + context.rank())) {}

void HeldRoom::take(std::uint64_t bytes) {
  if (bytes <= bytes_) return;
  if (!file_) {
    context_.disk.make_folder(path_.parent_path());
    has_folder_ = true;
    discard(context_.disk, Path(path_) += unfinished_suffix);  // A release may have failed.
    file_.emplace(context_.disk, path_);
  }
  // Zeros would take no room on a disk that compresses, and equal files none on one that finds repeats.
  Digest next = mix(std::hash<std::string>()(path_.native())) + bytes_;
  std::vector<Digest> noise(std::min<std::uint64_t>(bytes - bytes_, 1 << 17));
  while (bytes_ < bytes) {
    std::ranges::generate(noise, [&] { return mix(++next); });
    ByteView chunk = std::as_bytes(std::span(noise));
    chunk = chunk.first(std::min<std::uint64_t>(chunk.size(), bytes - bytes_));
    write_and_sync_early(file_->file(), bytes_, chunk);
    bytes_ += chunk.size();
  }
  file_->file().sync();  // A file server may refuse the bytes only now.
}

void HeldRoom::release() {
  file_.reset();
  bytes_ = 0;
}

void HeldRoom::end() {
  release();
  if (!std::exchange(has_folder_, false)) return;
  const Path folder = path_.parent_path();
  for (const Path& each : {folder, folder.parent_path()}) discard(context_.disk, each);
}

}  // namespace spikemux::checkpoint
