// Carries the files of a run's model from one member to another, chunk by chunk, over the Agreement's
// transport.
#pragma once

#include <utility>

#include "launch/folder/files/manifest.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

class ModelTransfer {
 public:
  static constexpr std::size_t longest_chunk = 1 << 20;

  /// Gives out `files` from the copy in `folder`, and nothing else.
  ModelTransfer(Transport& transport, Path folder, std::vector<StoredFile> files)
      : transport_(transport), folder_(std::move(folder)), files_(std::move(files)) {}

  void set_files(std::vector<StoredFile> files) { files_ = std::move(files); }
  /// Answers a request, or keeps an answer. Never throws.
  void on_message(Rank from, ByteView message);

  void ask_for_chunk(Rank source, const std::string& name, std::uint64_t offset, std::size_t size);
  /// The answer to the last request, once.
  std::optional<Bytes> take_chunk() { return std::exchange(chunk_, {}); }

 private:
  void give_chunk(Rank to, ByteView request);

  Transport& transport_;
  Path folder_;
  std::vector<StoredFile> files_;
  Bytes request_;
  std::optional<Bytes> chunk_;
};

}  // namespace spikemux::launch
