// A member's part in one of a script's runs: a launcher that joins it, and gets the model as a machine with a
// new disk does.
#pragma once

#include "base/descriptor.hpp"
#include "launch/crew/crew.hpp"
#include "launch/crew/crew_link.hpp"
#include "launch/status/outcome.hpp"

namespace spikemux::launch {

/// The process must have no other children.
class ServedRun {
 public:
  /// Starts the launcher, or throws InputError.
  ServedRun(const Request& request, const CrewOptions& options, const MachineList& list,
            const CrewOrder& order);

  /// Makes all machines save and stop, or ends this one `at_once`.
  void stop(bool at_once);
  /// The script has done with the run. Call it again and again, with any clock.
  void dismiss(Duration now, bool may_save);
  /// Once the launcher and its ranks have ended, which frees their ports. One that is killed is started
  /// again.
  std::optional<Outcome> outcome();

 private:
  void start();
  void signal(int number);
  void on_end_of_launcher(int status);
  std::string last_words() const;

  CrewOptions options_;
  Path folder_;
  bool is_folder_new_;
  Duration timeout_;
  std::vector<std::string> words_;
  Descriptor messages_;
  pid_t launcher_ = 0;
  int restarts_ = 0;
  int exit_status_ = exit_resumable;
  bool was_signalled_ = false;
  std::optional<Duration> dismissed_;
};

}  // namespace spikemux::launch
