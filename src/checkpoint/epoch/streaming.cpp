#include "checkpoint/epoch/streaming.hpp"

#include <deque>

#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

/// An empty message is the receipt for a chunk. A chunk has one more byte, and that byte alone ends a flow.
class Flows {
 public:
  Flows(Communicator& communicator, Channel channel, std::optional<Outflow> out)
      : communicator_(communicator), channel_(channel), out_(std::move(out)), has_more_(out_) {}

  bool is_sending() const { return has_more_ || unconfirmed_ > 0; }

  void send_next() {
    if (!has_more_) return;
    out_->next_chunk(chunk_);
    has_more_ = !chunk_.empty();
    unconfirmed_ += has_more_ ? 1 : 0;
    chunk_.emplace_back();
    communicator_.send(channel_, out_->to, chunk_);
  }

  void await_receipt() {
    if (unconfirmed_ == 0) return;
    while (early_receipts_ == 0) hear_receiver();
    --early_receipts_;
    --unconfirmed_;
  }

  /// False at the flow's end.
  bool take_next(const Inflow& flow) {
    const Bytes message = next_from(flow.from);
    if (message.size() <= 1) return false;
    communicator_.send(channel_, flow.from, {});
    flow.take_chunk(ByteView(message).first(message.size() - 1));
    return true;
  }

 private:
  Bytes next_from(Rank peer) {
    if (!out_ || peer != out_->to) return communicator_.receive(channel_, peer);
    while (early_chunks_.empty()) hear_receiver();
    Bytes message = std::move(early_chunks_.front());
    early_chunks_.pop_front();
    return message;
  }

  /// In a ring of two, its receipts and its own chunks come mixed.
  void hear_receiver() {
    Bytes message = communicator_.receive(channel_, out_->to);
    if (message.empty()) {
      ++early_receipts_;
    } else {
      early_chunks_.push_back(std::move(message));
    }
  }

  Communicator& communicator_;
  Channel channel_;
  std::optional<Outflow> out_;
  bool has_more_;
  Bytes chunk_;
  unsigned unconfirmed_ = 0;
  unsigned early_receipts_ = 0;
  std::deque<Bytes> early_chunks_;
};

}  // namespace

void read_chunk(File& file, std::uint64_t offset, std::size_t size, Bytes& chunk) {
  chunk.resize(size);
  if (size > 0 && file.read(offset, chunk) != size)
    throw DiskError("a checkpoint's file shrank while it was being copied");
}

std::function<void(Bytes&)> chunks_of(File& file) {
  return [&file, size = file.size(), offset = std::uint64_t{0}](Bytes& chunk) mutable {
    read_chunk(file, offset, std::min<std::uint64_t>(stream_chunk_bytes, size - offset), chunk);
    offset += chunk.size();
  };
}

Inflow inflow_to(File& file, Rank from) {
  return {from, [&file, offset = std::uint64_t{0}](ByteView chunk) mutable {
            write_and_sync_early(file, offset, chunk);
            offset += chunk.size();
          }};
}

// In turn n a process sends chunk n, takes those of half a window ago, and awaits the receipt for its own of
// a whole window ago. So it waits only for what its peers sent half a window earlier. Awaiting a receipt
// before taking the next chunk would let a ring move by one chunk for each trip over a link.
void stream(Communicator& communicator, Channel channel, std::optional<Outflow> out, std::vector<Inflow> in) {
  const auto window = static_cast<std::uint64_t>(out ? out->window : ChunkWindow::full_speed);
  Flows flows(communicator, channel, std::move(out));
  for (std::uint64_t turn = 0; flows.is_sending() || !in.empty(); ++turn) {
    if (turn >= window) flows.await_receipt();
    flows.send_next();
    if (turn >= window / 2) std::erase_if(in, [&](const Inflow& flow) { return !flows.take_next(flow); });
  }
}

}  // namespace spikemux::checkpoint
