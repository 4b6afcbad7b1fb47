// What the members of a command (its launchers, or its ranks under mpirun) tell each other before they run.
//
// Each talks to a few neighbours only, and passes on who it has heard of together with the newest manifest
// among those. Once it has heard of all, it therefore knows the newest there is. Member 0 then settles the
// manifest, and that spreads the same way; a member that joins a running run finds its neighbours settled.
#pragma once

#include <map>
#include <utility>

#include "launch/folder/manifest.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// Those at the distances 1, 4, 16, ... around the ring, both ways: ten of a thousand.
std::vector<Rank> neighbours_of(Rank member, Rank members);

class Gossip final : private Receiver {
 public:
  /// `held` is the manifest of this member's copy of the model, if it has an intact one.
  /// Who else has come is told once in `pace`, unless that doubles those heard of or halves the others.
  Gossip(Transport& transport, Path folder, std::optional<Manifest> held,
         Duration pace = std::chrono::milliseconds(200));

  /// Tells what is new, waits up to `limit`, and takes in what came. True if any of that was new.
  bool turn(Duration limit);

  std::vector<Rank> unheard() const;
  const std::optional<Manifest>& newest() const { return view_.newest; }
  /// The member that newest() came from.
  Rank origin() const { return view_.origin; }
  bool settled() const { return view_.settled; }
  bool stop_requested() const { return view_.stop; }
  /// The neighbours that are not yet settled with a copy of the model.
  std::vector<Rank> unready_neighbours() const;

  const Launchers& launchers() const { return view_.launchers; }
  /// For a member that has been through the gossip before.
  void recall(Launchers launchers) { view_.launchers = std::move(launchers); }
  /// Gives this member a number above its predecessors', as far as is known. The clock is only a hint.
  void outnumber_predecessors(Epoch newest_on_disk = 0);

  void settle(Manifest manifest);
  void hold(Manifest manifest);
  void request_stop();
  /// Tells the neighbours' users why this member will not take part.
  void object(std::string reason);

  /// The neighbours that have a copy of the newest manifest's model, with its files.
  std::map<Rank, std::vector<StoredFile>> sources() const;
  void ask_for_piece(Rank source, const std::string& name, std::uint64_t offset);
  /// The answer to the last question, once.
  std::optional<Bytes> take_piece() { return std::exchange(piece_, {}); }

 private:
  struct View {
    std::vector<std::uint8_t> heard;  ///< A bit for each member.
    std::optional<Manifest> newest;
    Rank origin = 0;
    bool settled = false;
    bool stop = false;
    std::optional<Manifest> held;
    std::string objection;
    Launchers launchers;
    Epoch newest_epoch = 0;         ///< On any disk.
    Duration knows_receiver_for{};  ///< The number that it holds for the receiver's machine.
  };

  void on_message(Rank from, ByteView message) override;
  void on_link(Rank peer) override { tell(peer); }
  void tell(Rank peer);
  bool is_time_to_tell(Rank heard) const;
  void tell_neighbours_if_changed();
  void hear(Rank from, ByteReader message);
  void merge(const View& theirs);
  void give_piece(Rank to, ByteView question);
  void send(Rank to, std::uint8_t kind, ByteView head, ByteView tail = {});

  Transport& transport_;
  Path folder_;
  std::vector<Rank> neighbours_;
  View view_;
  std::uint64_t number_ = 0;
  bool has_successor_ = false;
  TimePoint began_ = std::chrono::steady_clock::now();
  std::vector<TimePoint> known_since_;  // each launcher's number
  Duration pace_;
  bool changed_ = true;     // in a way that cannot wait
  bool has_grown_ = false;  // in this turn, by members or a newer manifest
  bool owes_growth_ = false;
  TimePoint told_at_;
  Rank heard_when_told_ = 0;
  std::map<Rank, View> their_views_;
  Bytes question_;
  std::optional<Bytes> piece_;
};

}  // namespace spikemux::launch
