// Carries the files of a run's model from one member to another, piece by piece, beside the roll call.
#pragma once

#include <utility>

#include "launch/folder/manifest.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

class ModelCourier {
 public:
  /// It gives out `files` from the copy in `folder`, and nothing else.
  ModelCourier(Transport& transport, Path folder, std::vector<StoredFile> files)
      : transport_(transport), folder_(std::move(folder)), files_(std::move(files)) {}

  void set_files(std::vector<StoredFile> files) { files_ = std::move(files); }
  /// Answers a question, or keeps an answer. Never throws.
  void on_message(Rank from, ByteView message);

  void ask_for_piece(Rank source, const std::string& name, std::uint64_t offset);
  /// The answer to the last question, once.
  std::optional<Bytes> take_piece() { return std::exchange(piece_, {}); }

 private:
  void give_piece(Rank to, ByteView question);

  Transport& transport_;
  Path folder_;
  std::vector<StoredFile> files_;
  Bytes question_;
  std::optional<Bytes> piece_;
};

}  // namespace spikemux::launch
