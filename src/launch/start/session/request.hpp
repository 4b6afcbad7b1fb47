// The run that a command asks for.
#pragma once

#include "base/machine_set.hpp"
#include "launch/folder/files/consent.hpp"
#include "launch/folder/files/host_options.hpp"
#include "launch/folder/files/options.hpp"
#include "launch/folder/files/script_place.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::launch {

enum class TransportChoice { automatic, tcp, mpi };

struct Request {
  std::string program = "spikemux";  ///< As the user would type it again.
  Path folder;
  std::optional<Path> model_file;  ///< Empty to resume, or to branch with the same model.
  sim::ModelOverrides overrides;   ///< But for the duration, which is one of the options.
  std::optional<Path> origin;      ///< For a branch: the run that also gives the model and options left open.
  std::optional<Step> from_step;   ///< The origin's last saved step, where its files leave that open.
  Step slice_steps = 0;            ///< On a script's own machine: its min_delay.
  std::uint64_t script_run = 0;    ///< The id that a script on several machines has given its run.
  ScriptPlace script_place;        ///< Of a script that resumes its kept run.
  std::uint64_t asked_entries = 0;  ///< See ScriptsReturn.
  std::optional<Path> changes;      ///< Only for `reference`: a script's log.
  bool is_temporary = false;        ///< A script's run that is not kept.
  bool resume_if_started = false;
  bool allows_no_effect = false;  ///< Of a branch's changes.
  bool accepts_earlier_results = false;
  Consent consent;
  Options options;
  HostOptions host_options;
  TransportChoice transport = TransportChoice::automatic;
  std::string interface;  ///< The network interface for TCP between ranks of mpirun or srun, if one is named.

  /// Whether a script drives the run, from this machine or another.
  bool is_served() const { return slice_steps > 0 || script_run != 0; }
  /// The command's own --witness, if it has one. A stored or inherited one is never among its options.
  std::string named_witness() const { return options.contains("witness") ? options.at("witness") : ""; }
};

/// The command that goes on with the request's run, without any options for several machines.
std::string resume_words(const Request& request);
/// What follows a printed command, as a comment of the shell, if the request has a list of machines.
std::string remark_on_other_machines(const Request& request);

/// The racks and spares for the `rest` of a list of `count` machines. Spares make up for the others.
Options options_for_only(const MachineSet& rest, Machine count, const Settings& settings);

/// The timeouts that hold before the folder is entered: those of the request, or else of the folder's run.
Settings early_timeouts(const Request& request);

}  // namespace spikemux::launch
