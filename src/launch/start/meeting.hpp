// One member's way through the gossip: waiting for the others, visibly and not forever, and getting the
// model.
#pragma once

#include "launch/folder/model_copy.hpp"
#include "launch/start/gossip.hpp"
#include "launch/status/console.hpp"
#include "launch/status/status_file.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

/// Every wait throws Interrupted after a signal to any member, and a Fault after `timeout` without news.
class Meeting {
 public:
  /// `ranks_of` gives the ranks that members stand for, if the manifest to tell them by is known.
  using RanksOf = std::function<std::vector<Rank>(const std::vector<Rank>& members, const Manifest&)>;

  Meeting(Transport& transport, const Path& folder, std::optional<Manifest> held, StatusFile& status,
          Duration timeout, RanksOf ranks_of);

  Gossip& gossip() { return gossip_; }
  std::string name_of(Rank member) const;

  /// False if no other member is heard of within `limit`.
  bool finds_company(Duration limit);
  /// Until the manifest is settled, or it is this member's turn to do so, or no member has one.
  void wait_for_all();
  /// From whichever neighbour has it. Returns its files.
  std::vector<StoredFile> fetch_model(const ModelDraft& draft);
  /// For a member that cannot answer them later.
  void wait_for_neighbours();
  /// Before leaving early, so that the last words get out.
  void linger();

 private:
  void turn(const std::vector<Rank>& awaited);
  bool fetch_file(Rank source, const StoredFile& file, const ModelDraft& draft);
  std::string describe(const std::vector<Rank>& members);

  const Machines& machines_;
  Rank member_;
  Gossip gossip_;
  StatusFile& status_;
  Duration timeout_;
  RanksOf ranks_of_;
  SignalQueue signals_;
  TimePoint began_ = std::chrono::steady_clock::now();
  TimePoint last_news_ = began_;
  Reminder next_complaint_{std::chrono::seconds(1)};
};

}  // namespace spikemux::launch
